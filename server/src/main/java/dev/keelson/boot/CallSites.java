package dev.keelson.boot;

import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.InvokeDynamicEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Warms up the linking of a class's lambdas, pattern switches and record methods. The JVM links
 * each call site when it first runs, in a millisecond or more, and a node's first leadership
 * transfer runs dozens for the first time. A call site cannot be linked in advance, but linking an
 * identical one leaves the JVM's method handle forms cached and its linker compiled, which is most
 * of the cost. Those forms know no classes, so of sites that differ only in their classes a few do.
 */
final class CallSites {
  /** More than one, so that the linker runs often enough to be compiled. */
  private static final int LINKS_PER_SHAPE = 3;

  private final Map<List<Object>, Integer> seenByShape = new HashMap<>();

  void warmUp(Class<?> type, byte[] code) {
    try {
      var lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
      for (PoolEntry entry : ClassFile.of().parse(code).constantPool()) {
        if (entry instanceof InvokeDynamicEntry site) {
          link(site.asSymbol(), lookup);
        }
      }
    } catch (Throwable e) {
      throw new LinkageError("cannot link " + type, e);
    }
  }

  /** {@link DynamicCallSiteDesc#resolveCallSiteDesc} would leave the arguments unresolved. */
  private void link(DynamicCallSiteDesc site, MethodHandles.Lookup lookup) throws Throwable {
    var arguments = new ArrayList<Object>(List.of(lookup, site.invocationName()));
    arguments.add(site.invocationType().resolveConstantDesc(lookup));
    for (ConstantDesc argument : site.bootstrapArgs()) {
      arguments.add(argument.resolveConstantDesc(lookup));
    }
    List<Object> shape = arguments.stream().skip(2).map(CallSites::erased).toList();
    if (seenByShape.merge(List.of(site.bootstrapMethod(), shape), 1, Integer::sum) <= LINKS_PER_SHAPE) {
      site.bootstrapMethod().resolveConstantDesc(lookup).invokeWithArguments(arguments);
    }
  }

  private static Object erased(Object argument) {
    return switch (argument) {
      case MethodType type -> type.erase();
      case MethodHandle handle -> handle.type().erase();
      default -> argument.getClass();
    };
  }
}
