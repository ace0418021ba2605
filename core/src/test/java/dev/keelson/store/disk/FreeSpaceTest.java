package dev.keelson.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import dev.keelson.store.StoreSettings;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

class FreeSpaceTest {
  private final SimLoop loop = new SimLoop(new Scheduler(1));
  private final SimDisk disk = new SimDisk(loop);
  private final StoreSettings settings = SimDisk.settings(1, 128 << 10);

  @Test
  void theDiskIsFullWhileAWriteWaitsForRoom() throws IOException {
    assertThat(spaceOf(disk).isFull()).isFalse();
    assertThat(spaceOf(answering("waitsForRoom", () -> true)).isFull()).isTrue();
  }

  private FreeSpace spaceOf(Disk seen) throws IOException {
    var worker = DiskWorkers.open(disk.queues(), loop, _ -> {}).maintenance;
    return new FreeSpace(loop, seen, settings, worker);
  }

  /** The disk, but for one method. */
  private Disk answering(String name, Callable<Object> answer) {
    InvocationHandler handler =
        (_, method, arguments) ->
            method.getName().equals(name) ? answer.call() : method.invoke(disk, arguments);
    return (Disk)
        Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, handler);
  }
}
