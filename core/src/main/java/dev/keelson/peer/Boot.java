package dev.keelson.peer;

/**
 * One run of a node's process.
 *
 * @param number counts the runs on this disk, from 1
 * @param id is random, and tells apart two runs that began from the same backup
 */
public record Boot(long number, long id) {}
