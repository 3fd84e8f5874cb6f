package meridian.operator;

import java.io.File;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Pattern;
import meridian.operator.cluster.Await;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** A headless Chromium. Opening one skips the test on a machine that has none. */
final class Browser implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /** Held, or the level is forgotten. Selenium warns that it lacks the DevTools protocol, which we do not use. */
    private static final Logger SELENIUM_LOG = Logger.getLogger("org.openqa.selenium");

    private final ChromeDriver driver;

    Browser() {
        File chromium = Tools.findOrSkip("chromium", "the console");
        File chromedriver = Tools.findOrSkip("chromedriver", "the console");
        SELENIUM_LOG.setLevel(Level.SEVERE);
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(chromedriver)
                        .build(),
                new ChromeOptions()
                        .setBinary(chromium)
                        // Its sandbox refuses to run as root, as in a container; it loads only our own page.
                        .addArguments("--headless=new", "--no-sandbox", "--disable-dev-shm-usage", "--no-proxy-server")
                        .addArguments("--window-size=1400,1100"));
    }

    void open(String url) {
        driver.get(url);
    }

    /** An element's text as it is shown, with tabs between cells. */
    String text(String id) {
        return (String) driver.executeScript("return document.getElementById(arguments[0]).innerText", id);
    }

    void await(String id, String regex) {
        Await.until("#" + id + " to show " + regex, PATIENCE, () -> {
            String shown = text(id);
            return Await.unless(Pattern.compile(regex).matcher(shown).find(), "it shows: " + shown);
        });
    }

    void awaitChange(String id) {
        await(id, "\\A(?!" + Pattern.quote(text(id)) + "\\z)");
    }

    void type(String fieldName, Object text) {
        WebElement field = driver.findElement(By.name(fieldName));
        field.clear();
        field.sendKeys(text.toString());
    }

    void click(String id) {
        driver.findElement(By.id(id)).click();
    }

    void choose(String id, String option) {
        await(id, Pattern.quote(option));
        driver.findElement(By.id(id))
                .findElement(By.xpath("option[.='" + option + "']"))
                .click();
    }

    /** A window cannot be as narrow as a phone, so this is emulated. */
    void resize(int widthPixels) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", widthPixels, "height", 1100, "deviceScaleFactor", 1, "mobile", false));
    }

    Object run(String script) {
        return driver.executeScript(script);
    }

    List<String> requestedUrls() {
        List<?> urls = (List<?>) run("return performance.getEntriesByType('resource').map(entry => entry.name)");
        return urls.stream().map(String.class::cast).toList();
    }

    @Override
    public void close() {
        driver.quit();
    }
}
