package dev.keelson.logging;

import java.util.Locale;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/**
 * Found by SLF4J as a service. {@code KEELSON_LOG} sets the level of Keelson's own lines (info),
 * and {@code KEELSON_LOG_LIBRARIES} that of all others (error).
 */
public final class LogProvider implements SLF4JServiceProvider {
  private final Level own = level("KEELSON_LOG", Level.INFO);
  private final Level libraries = level("KEELSON_LOG_LIBRARIES", Level.ERROR);
  private final IMarkerFactory markers = new BasicMarkerFactory();

  @Override
  public ILoggerFactory getLoggerFactory() {
    return name ->
        new QueuedLogger(
            name, name.startsWith("dev.keelson") ? own : libraries, LogQueue.STANDARD_ERROR);
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return markers;
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0";
  }

  @Override
  public void initialize() {
    Runtime.getRuntime().addShutdownHook(new Thread(LogQueue.STANDARD_ERROR::flush));
  }

  private static Level level(String variable, Level otherwise) {
    String wanted = System.getenv().getOrDefault(variable, "").toUpperCase(Locale.ROOT);
    for (Level level : Level.values()) {
      if (level.name().equals(wanted)) {
        return level;
      }
    }
    return otherwise;
  }
}
