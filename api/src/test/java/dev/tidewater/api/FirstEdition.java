package dev.tidewater.api;

import dev.tidewater.api.graph.Edition;
import dev.tidewater.api.graph.Rules;
import java.lang.reflect.Proxy;
import java.util.function.Supplier;

/// Runs code as if the jar of a job that the first release created had called it.
final class FirstEdition {
    private FirstEdition() {}

    static <T> T make(Supplier<T> code) {
        return under(1, code);
    }

    static <T> T under(int rules, Supplier<T> code) {
        ClassLoader jar = new ClassLoader(FirstEdition.class.getClassLoader()) {};
        Edition.FIRST.assignTo(jar);
        Supplier<T> inJar =
                Erasure.erase(Proxy.newProxyInstance(jar, new Class<?>[] {Supplier.class}, (_, _, _) -> code.get()));
        return Rules.during(rules, inJar);
    }
}
