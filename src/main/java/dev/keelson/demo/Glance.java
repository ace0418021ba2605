package dev.keelson.demo;

import java.util.List;

/** What the nodes said of one second. Lists are in the order of their ids, from 1. */
record Glance(List<Double> fsyncMillis, List<Integer> leads) {}
