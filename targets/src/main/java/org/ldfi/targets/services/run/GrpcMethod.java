package org.ldfi.targets.services.run;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Descriptors.MethodDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.TypeRegistry;
import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.ldfi.meshfile.YamlNode;
import org.ldfi.targets.services.proxy.GrpcClient;
import tools.jackson.databind.json.JsonMapper;

/** Converts the messages of one gRPC method from and to their JSON form, in which the services file and checks have them. */
record GrpcMethod(MethodDescriptor descriptor, TypeRegistry types) {
    /**
     * Finds the method at {@code path}, such as {@code /shop.Orders/Place}.
     *
     * @param file a {@code FileDescriptorSet}, in which each file follows its imports
     * @param node the position in the services file, for error messages
     */
    static GrpcMethod load(Path file, String path, YamlNode node) {
        Map<String, FileDescriptor> filesByName = new HashMap<>();
        String remedy = "; create it with 'protoc --include_imports --descriptor_set_out=FILE'";
        try {
            for (FileDescriptorProto proto :
                    FileDescriptorSet.parseFrom(Files.readAllBytes(file)).getFileList()) {
                FileDescriptor[] imports = proto.getDependencyList().stream()
                        .map(filesByName::get)
                        .filter(Objects::nonNull)
                        .toArray(FileDescriptor[]::new);
                filesByName.put(proto.getName(), FileDescriptor.buildFrom(proto, imports));
            }
        } catch (IOException | DescriptorValidationException | RuntimeException e) {
            // Protobuf throws unchecked exceptions for some invalid descriptors, such as a field without a type.
            throw node.createError("cannot read the descriptor set " + file + ": " + e + remedy);
        }
        TypeRegistry.Builder types = TypeRegistry.newBuilder();
        Map<String, MethodDescriptor> methodsByPath = new TreeMap<>();
        for (FileDescriptor descriptor : filesByName.values()) {
            types.add(descriptor.getMessageTypes());
            descriptor.getServices().stream()
                    .flatMap(service -> service.getMethods().stream())
                    .forEach(method -> methodsByPath.put(
                            "/" + method.getService().getFullName() + "/" + method.getName(), method));
        }
        MethodDescriptor method = methodsByPath.get(path);
        if (method == null) {
            throw node.getValue("path").createUnknownError("gRPC method", methodsByPath.keySet());
        }
        return new GrpcMethod(method, types.build());
    }

    ByteString encodeRequest(String json) throws InvalidProtocolBufferException {
        DynamicMessage.Builder message = DynamicMessage.newBuilder(descriptor.getInputType());
        JsonFormat.parser().usingTypeRegistry(types).merge(json.isBlank() ? "{}" : json, message);
        return message.buildPartial().toByteString();
    }

    /** Returns one line for each message, and a last one with the code and its description if the call failed. */
    String formatResponse(GrpcClient.Response response) throws InvalidProtocolBufferException {
        JsonFormat.Printer printer = JsonFormat.printer()
                .usingTypeRegistry(types)
                .alwaysPrintFieldsWithNoPresence()
                .omittingInsignificantWhitespace();
        List<String> lines = new ArrayList<>();
        for (ByteString message : response.messages()) {
            // The printer escapes '=' and '&' for HTML, which would hide them from the checks and the masks.
            String json = printer.print(DynamicMessage.parseFrom(descriptor.getOutputType(), message));
            lines.add(JsonMapper.shared().readTree(json).toString());
        }
        if (response.status() != 200) {
            lines.add(JsonMapper.shared()
                    .createObjectNode()
                    .put("code", response.codeName())
                    .put("message", response.description())
                    .toString());
        }
        return String.join("\n", lines);
    }
}
