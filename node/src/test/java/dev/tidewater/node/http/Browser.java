package dev.tidewater.node.http;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import dev.tidewater.node.Waits;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.openqa.selenium.Alert;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/// Headless Chromium from the PATH. Elements are named by CSS selectors, and every step waits for the page.
final class Browser implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(60);
    static final Duration POLL = Duration.ofMillis(50);

    final ChromeDriver driver;

    /// Skips the test if there is no browser, except in CI.
    Browser() {
        Optional<File> chromium = onPath("chromium");
        Optional<File> chromedriver = onPath("chromedriver");
        assumeTrue(
                (chromium.isPresent() && chromedriver.isPresent()) || System.getenv("CI") != null,
                "Chromium is not installed: apt-get install chromium chromium-driver");
        ChromeOptions options = new ChromeOptions()
                .setBinary(chromium.orElseThrow())
                .addArguments(
                        "--headless",
                        "--window-size=1280,1300",
                        "--disable-gpu",
                        "--disable-quic",
                        "--no-first-run",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync");
        if (new UnixSystem().getUid() == 0) {
            options.addArguments("--no-sandbox");
        }
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(chromedriver.orElseThrow())
                        .build(),
                options);
    }

    private static Optional<File> onPath(String program) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(folder -> new File(folder, program))
                .filter(File::canExecute)
                .findFirst();
    }

    /// Waits until the element is visible and holds each of the texts.
    void expect(String selector, String... texts) {
        if (!Waits.until(
                PATIENCE, POLL, () -> isShown(selector) && Stream.of(texts).allMatch(text(selector)::contains))) {
            throw new AssertionError("%s does not show %s. The page says:%n%s%n%s"
                    .formatted(selector, List.of(texts), text("body"), errors()));
        }
    }

    void click(String selector) {
        element(selector + ":not([aria-disabled=true])").click();
    }

    /// Two clicks at one place, whatever is there by the second. The page's own timer spaces them.
    void doubleClick(String selector) {
        driver.executeAsyncScript("""
                const [control, done] = arguments;
                control.scrollIntoView({block: 'center'});
                const {x, y, width, height} = control.getBoundingClientRect();
                control.click();
                setTimeout(() => done(document.elementFromPoint(x + width / 2, y + height / 2).click()), 300);
                """, element(selector + ":not([aria-disabled=true])"));
    }

    /// Answers the page's question, and returns it.
    String answer(boolean yes) {
        Alert question = driver.switchTo().alert();
        String text = question.getText();
        if (yes) {
            question.accept();
        } else {
            question.dismiss();
        }
        return text;
    }

    void type(String selector, CharSequence... keys) {
        element(selector).sendKeys(keys);
    }

    boolean isShown(String selector) {
        return (Boolean) run("return document.querySelector(arguments[0])?.checkVisibility() ?? false", selector);
    }

    int count(String selector) {
        return ((Number) run("return document.querySelectorAll(arguments[0]).length", selector)).intValue();
    }

    String text(String selector) {
        return (String) run("return document.querySelector(arguments[0])?.innerText ?? ''", selector);
    }

    Object run(String script, Object... arguments) {
        return driver.executeScript(script, arguments);
    }

    /// What the console has reported since the last call, which includes breaches of the content policy.
    List<String> errors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .toList();
    }

    void screenshot(Path file) throws Exception {
        Files.write(file, driver.getScreenshotAs(OutputType.BYTES));
    }

    private WebElement element(String selector) {
        expect(selector);
        return driver.findElement(By.cssSelector(selector));
    }

    @Override
    public void close() {
        driver.quit();
    }
}
