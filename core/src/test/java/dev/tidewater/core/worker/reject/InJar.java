package dev.tidewater.core.worker.reject;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;

/// Runs a task under a frame from a class loader of its own, as the code of a job's jar has.
public record InJar(Runnable work) implements Runnable {
    static Runnable task(Runnable work) {
        URL classes = InJar.class.getProtectionDomain().getCodeSource().getLocation();
        try (URLClassLoader jar = new URLClassLoader(new URL[] {classes}, null)) {
            return (Runnable) jar.loadClass(InJar.class.getName())
                    .getConstructor(Runnable.class)
                    .newInstance(work);
        } catch (IOException | ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void run() {
        work.run();
    }
}
