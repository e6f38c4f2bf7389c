package dev.tidewater.node.job;

import java.util.List;
import java.util.function.BiConsumer;

/// Job code that catches everything. It plays the named trick, and notes what it has cleaned up.
public final class Swallower implements BiConsumer<String, List<String>> {
    @Override
    public void accept(String trick, List<String> notes) {
        synchronized (notes) {
            try (AutoCloseable _ = () -> notes.add("closed")) {
                play(trick, notes);
            } catch (Exception e) {
                throw new IllegalStateException(e);
            } finally {
                notes.add("finally");
            }
        }
    }

    private static void play(String trick, List<String> notes) {
        switch (trick) {
            case "retry" -> {
                while (!succeeds()) {
                    Thread.onSpinWait();
                }
            }
            case "sleep" -> {
                while (true) {
                    try {
                        Thread.sleep(Long.MAX_VALUE);
                    } catch (InterruptedException | Error _) {
                        // It goes round again.
                    }
                }
            }
            case "own" -> {
                try {
                    throw new LinkageError("caught");
                } catch (Throwable e) {
                    notes.add(String.valueOf(e.getMessage()));
                }
            }
            default -> throw new IllegalArgumentException(trick);
        }
    }

    private static boolean succeeds() {
        try {
            long n = Long.parseLong("0");
            while (n != 1) {
                n /= 2;
            }
            return true;
        } catch (Throwable _) {
            return false;
        }
    }
}
