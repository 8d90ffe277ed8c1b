package org.ldfi.campaign.state;

import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.util.function.Consumer;
import org.ldfi.solver.Strategy;

/** Injects failures into the search of a running campaign. */
public final class StrategyInterceptor {
    private StrategyInterceptor() {}

    /** Passes the name of each method that the search calls on its strategy to {@code interceptor} first. */
    public static void interceptStrategy(Campaign campaign, Consumer<String> interceptor)
            throws ReflectiveOperationException {
        Object host = findField(campaign.getSearch(), "host").get(campaign.getSearch());
        Field field = findField(host, "strategy");
        Object strategy = field.get(host);
        field.set(
                host,
                Proxy.newProxyInstance(
                        Strategy.class.getClassLoader(),
                        new Class<?>[] {Strategy.class},
                        (proxy, method, arguments) -> {
                            interceptor.accept(method.getName());
                            return method.invoke(strategy, arguments);
                        }));
    }

    public static Field findField(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
