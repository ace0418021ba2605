package dev.keelson.fault;

import dev.keelson.peer.fault.FaultyNetwork;
import dev.keelson.store.disk.FaultyDisk;

/** The three parts of a node that can be made sick, each apart from the others. */
public record FaultLayer(FaultyDisk disk, FaultyNetwork network, FaultyCpu cpu) {}
