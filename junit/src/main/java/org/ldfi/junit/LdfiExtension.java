package org.ldfi.junit;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionConfigurationException;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.platform.commons.support.ReflectionSupport;
import org.ldfi.simulation.Simulation;
import org.ldfi.simulation.SimulationTarget;

/** Replaces the one invocation of an {@link LdfiTest} method with a campaign. */
final class LdfiExtension implements ParameterResolver, InvocationInterceptor {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
        return parameter.getParameter().getType() == Simulation.class
                && parameter.getDeclaringExecutable().isAnnotationPresent(LdfiTest.class);
    }

    /** Each run passes its own simulation. */
    @Override
    public @Nullable Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
        return null;
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
        throw new ExtensionConfigurationException(
                "@LdfiTest cannot be combined with a test template such as"
                        + " @ParameterizedTest or @RepeatedTest; use its attributes 'requests' and 'seeds', or @ParameterizedClass");
    }

    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
        invocation.skip();
        Method method = call.getExecutable();
        SimulationTarget target = new SimulationTarget(simulation -> {
            Object[] arguments = call.getArguments().toArray();
            for (int index = 0; index < arguments.length; index++) {
                if (method.getParameterTypes()[index] == Simulation.class) {
                    arguments[index] = simulation;
                }
            }
            ReflectionSupport.invokeMethod(method, context.getRequiredTestInstance(), arguments);
        });
        new SimulationCheck(method.getAnnotation(LdfiTest.class), target).assertNoFailure();
    }
}
