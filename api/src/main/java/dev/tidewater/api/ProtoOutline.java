package dev.tidewater.api;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Deque;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// The name of a Protobuf message, or none for a file, and the messages that it declares, in their order.
record ProtoOutline(String name, List<ProtoOutline> messages) {
    private static final Pattern COMPILED = Pattern.compile("[A-Za-z0-9+/=]++");

    /// A comment, a text, a word or a sign.
    private static final Pattern TOKEN = Pattern.compile(
            "(//[^\\n]*+|/\\*.*?\\*/)|\"(?:[^\"\\\\]++|\\\\.)*+\"|'(?:[^'\\\\]++|\\\\.)*+'|\\w++|\\S", Pattern.DOTALL);

    /// Takes a file's source, or its compiled form in Base64.
    static ProtoOutline of(String text) {
        return COMPILED.matcher(text).matches() ? ofCompiled(text) : ofSource(text);
    }

    private static ProtoOutline ofCompiled(String text) {
        try {
            return of(
                    "",
                    FileDescriptorProto.parseFrom(Base64.getDecoder().decode(text))
                            .getMessageTypeList());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("it is no Protobuf file", e);
        }
    }

    private static ProtoOutline of(String name, List<DescriptorProto> messages) {
        return new ProtoOutline(
                name,
                messages.stream()
                        .map(each -> of(each.getName(), each.getNestedTypeList()))
                        .toList());
    }

    /// A brace that opens no message, such as an enum's or an option's, gets an outline that nothing leads to.
    private static ProtoOutline ofSource(String text) {
        ProtoOutline file = new ProtoOutline("", new ArrayList<>());
        Deque<ProtoOutline> open = new ArrayDeque<>(List.of(file));
        String last = "";
        String beforeLast = "";
        for (Matcher tokens = TOKEN.matcher(text); tokens.find(); ) {
            if (tokens.group(1) != null) {
                continue;
            }
            String token = tokens.group();
            if (token.equals("{")) {
                ProtoOutline block = new ProtoOutline(last, new ArrayList<>());
                if (beforeLast.equals("message")) {
                    open.getLast().messages.add(block);
                }
                open.addLast(block);
            } else if (token.equals("}") && open.size() > 1) {
                open.removeLast();
            }
            beforeLast = last;
            last = token;
        }
        return file;
    }

    ProtoOutline inner(int index) {
        if (index < 0 || index >= messages.size()) {
            throw new IllegalArgumentException("it names a message that its schema lacks");
        }
        return messages.get(index);
    }
}
