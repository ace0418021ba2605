package dev.keelson.security;

/** A user who has shown the password behind {@code proof}. */
public record Identity(String user, Credential proof) {}
