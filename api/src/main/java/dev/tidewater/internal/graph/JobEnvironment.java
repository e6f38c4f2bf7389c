package dev.tidewater.internal.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.Locale;
import java.util.TimeZone;
import java.util.function.Supplier;

/// The process-wide defaults that job code can see. Jobs do not use this class: the engine and the test kit do, so that
/// a job gives the same results on any machine.
///
/// @param zone the id of a time zone
public record JobEnvironment(String zone, Locale locale, Locale displayLocale, Locale formatLocale) {
    /// What every job runs with.
    public static final JobEnvironment FIXED = new JobEnvironment("UTC", Locale.US, Locale.US, Locale.US);

    public static JobEnvironment current() {
        return new JobEnvironment(
                TimeZone.getDefault().getID(),
                Locale.getDefault(),
                Locale.getDefault(Locale.Category.DISPLAY),
                Locale.getDefault(Locale.Category.FORMAT));
    }

    /// Makes these the defaults of the whole process.
    public void install() {
        TimeZone.setDefault(TimeZone.getTimeZone(zone));
        Locale.setDefault(locale);
        Locale.setDefault(Locale.Category.DISPLAY, displayLocale);
        Locale.setDefault(Locale.Category.FORMAT, formatLocale);
    }

    /// The default charset is settled when Java starts, so it can only be checked.
    ///
    /// @throws IllegalStateException if it is not UTF-8
    public static void checkCharset() {
        if (!Charset.defaultCharset().equals(UTF_8)) {
            throw new IllegalStateException(
                    "Jobs run with UTF-8 as the default charset, but this process has %s. Take -Dfile.encoding out of its Java options."
                            .formatted(Charset.defaultCharset()));
        }
    }

    /// Calls job code with its loader as the thread's context class loader, where libraries look for plug-ins and for
    /// generated classes.
    public static <T> T callWith(ClassLoader loader, Supplier<T> code) {
        ClassLoader before = Thread.currentThread().getContextClassLoader();
        switchTo(loader);
        try {
            return code.get();
        } finally {
            switchTo(before);
        }
    }

    /// Sets the thread's context class loader. That is a memory fence, so it is skipped where it would change nothing.
    @SuppressWarnings("ReferenceEquality")
    public static void switchTo(ClassLoader loader) {
        Thread thread = Thread.currentThread();
        if (thread.getContextClassLoader() != loader) {
            thread.setContextClassLoader(loader);
        }
    }
}
