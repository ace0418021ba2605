package dev.keelson.boot;

import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.InvokeDynamicEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Warms up the linking of a class's lambdas, pattern switches and record methods. The JVM links
 * each call site when it first runs, in a millisecond or more, and a node's first leadership
 * transfer runs dozens for the first time. A call site cannot be linked in advance, but linking an
 * identical one leaves the JVM's method handle forms cached and its linker compiled, which is most
 * of the cost.
 */
public final class CallSites {
  private static final CompletableFuture<Boolean> SPARE_TIME = new CompletableFuture<>();

  private CallSites() {}

  /** Lets the warming begin. It takes more CPU than the rest of a start, so that goes first. */
  public static void onSpareTime() {
    SPARE_TIME.complete(true);
  }

  static void awaitSpareTime() {
    SPARE_TIME.join();
  }

  static void warmUp(Class<?> type, byte[] code) {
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
  private static void link(DynamicCallSiteDesc site, MethodHandles.Lookup lookup) throws Throwable {
    var arguments = new ArrayList<Object>(List.of(lookup, site.invocationName()));
    arguments.add(site.invocationType().resolveConstantDesc(lookup));
    for (ConstantDesc argument : site.bootstrapArgs()) {
      arguments.add(argument.resolveConstantDesc(lookup));
    }
    site.bootstrapMethod().resolveConstantDesc(lookup).invokeWithArguments(arguments);
  }
}
