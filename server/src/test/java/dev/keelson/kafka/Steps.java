package dev.keelson.kafka;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.Objects;

/**
 * Measures work in a way that does not depend on the machine. It loads its own copy of Keelson's,
 * Kafka's and RE2/J's classes, in which each branch and each return counts as a step. The JDK's
 * classes count only through what they call, such as the {@code equals} of a key.
 */
public final class Steps extends ClassLoader {
  private static final Steps COUNTING = new Steps();

  private static String complaint = "";
  private static long taken;
  private static long limit = Long.MAX_VALUE;

  private Steps() {
    super(Steps.class.getClassLoader());
  }

  /** Makes an object whose class, and all that it uses, counts its steps. */
  static Runnable counting(Class<? extends Runnable> type) throws ReflectiveOperationException {
    return (Runnable) COUNTING.loadClass(type.getName()).getConstructor().newInstance();
  }

  public static long taken() {
    return taken;
  }

  /** Makes the code fail after so many more steps, since it might otherwise go on for hours. */
  public static void allow(long steps, String otherwise) {
    complaint = otherwise;
    limit = taken + steps;
  }

  public static void take() {
    if (++taken > limit) {
      limit = Long.MAX_VALUE;
      throw new AssertionError(complaint);
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.matches("(dev\\.keelson|org\\.apache\\.kafka|com\\.google\\.re2j)\\..*")
        || name.equals(Steps.class.getName())) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded != null ? loaded : findClass(name);
  }

  @Override
  protected Class<?> findClass(String name) {
    var hierarchy = ClassHierarchyResolver.ofResourceParsing(getParent());
    var files = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(hierarchy));
    try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
      byte[] code =
          files.transformClass(
              files.parse(Objects.requireNonNull(in, name).readAllBytes()),
              ClassTransform.transformingMethodBodies(Steps::count));
      return defineClass(name, code, 0, code.length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void count(CodeBuilder code, CodeElement element) {
    if (element instanceof BranchInstruction || element instanceof ReturnInstruction) {
      code.invokestatic(ClassDesc.of(Steps.class.getName()), "take", ConstantDescs.MTD_void);
    }
    code.with(element);
  }
}
