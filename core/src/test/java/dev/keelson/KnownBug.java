package dev.keelson;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a test that shows an open bug. The test runs, and passes only while it fails for the stated
 * reason. So it tells us when the bug is gone, and the fix removes the mark.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.Expectation.class)
public @interface KnownBug {
  /** The bug's number in the journal and in the README's known issues. */
  String id();

  /** A regular expression that is found in the message of the failure, or of one of its causes. */
  String failsWith();

  /** Turns the stated failure into a pass, and any other end of the test into a failure. */
  final class Expectation implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<@Nullable Void> test,
        ReflectiveInvocationContext<Method> call,
        ExtensionContext context) {
      expectFailure(call.getExecutable().getAnnotation(KnownBug.class), test);
    }

    @Override
    public void interceptTestTemplateMethod(
        Invocation<@Nullable Void> test,
        ReflectiveInvocationContext<Method> call,
        ExtensionContext context) {
      interceptTestMethod(test, call, context);
    }

    static void expectFailure(KnownBug bug, Invocation<@Nullable Void> test) {
      try {
        test.proceed();
      } catch (Throwable failure) {
        Pattern reason = Pattern.compile(bug.failsWith(), Pattern.DOTALL);
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
          if (reason.matcher(cause.toString()).find()) {
            return;
          }
        }
        throw new AssertionError(
            "the test of bug " + bug.id() + " failed, but not with /" + reason + "/", failure);
      }
      throw new AssertionError(
          "bug " + bug.id() + " no longer shows. Remove its mark, and its known issue.");
    }
  }
}
