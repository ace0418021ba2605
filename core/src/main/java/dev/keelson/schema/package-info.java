/**
 * The encoding of metadata, stored records and control messages, which can grow from one release to
 * the next, and the wire versions and feature levels that say when it may. This package has no
 * state of its own, and is used on any thread.
 *
 * <p>A <i>record</i> is its fixed fields, then any tagged fields in rising order of tag, then an
 * end mark. The fixed fields of a released record never change. A later release adds a tagged
 * field, which is left out while it has the value that older releases imply:
 *
 * <pre>{@code
 * out.number(id).text(rack).tagged(1, weight, 0, out::number).end();
 *
 * in.end(new Host(in.integer(), in.text(), in.tagged(1, in::integer, 0)));
 * }</pre>
 *
 * <p>The writer says what a reader that does not know the tag must do. It skips a field that was
 * written with {@code ignorable}. It throws {@code TooNewException} for one that was written with
 * {@code tagged}, as it does for an enum constant that it does not know. So those two may be used
 * only once the cluster's feature level says that every node knows them. docs/formats.md has the
 * rules.
 */
@NullMarked
package dev.keelson.schema;

import org.jspecify.annotations.NullMarked;
