package dev.keelson.cluster;

import static java.util.Comparator.comparing;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.List;

/**
 * The changes with which a node has returned after a recovery of the controller, and what the merge
 * has done with each. A report stays in the metadata until the operator dismisses it.
 *
 * @param id the version of the metadata that has the merge
 * @param omitted how many more items there were than the report has room for
 */
public record MergeReport(long id, List<Item> items, int omitted) {
  public static final ValueFamily<MergeReport> FAMILY =
      ValueFamily.MERGE_REPORTS.as(MergeReport::write, MergeReport::read);

  /** The action of an item that says that a stream has been given another name. */
  public static final String RENAME = "RenameTopic";

  private static final int MAX_CHARS = 128 << 10;

  /**
   * One change, in the words of the audit log.
   *
   * @param taken whether it is in force now
   */
  public record Item(String action, String target, String details, boolean taken) {
    private int chars() {
      return 8 + action.length() + target.length() + details.length();
    }
  }

  /** Puts first what the operator has to act on: new names, and then what was not taken. */
  public static MergeReport of(long id, List<Item> items) {
    List<Item> sorted =
        items.stream()
            .sorted(
                comparing((Item item) -> !item.action.equals(RENAME)).thenComparing(Item::taken))
            .toList();
    int count = 0;
    for (int chars = 0; count < sorted.size() && chars < MAX_CHARS; count++) {
      chars += sorted.get(count).chars();
    }
    return new MergeReport(id, sorted.subList(0, count), sorted.size() - count);
  }

  public static List<MergeReport> allIn(Metadata metadata) {
    return metadata.values(FAMILY.prefix()).values().stream().map(FAMILY::decode).toList();
  }

  void write(Encoder out) {
    out.number(id);
    out.list(items, i -> out.text(i.action).text(i.target).text(i.details).flag(i.taken).end());
    out.number(omitted).end();
  }

  static MergeReport read(Decoder in) {
    return in.end(
        new MergeReport(
            in.number(),
            in.list(() -> in.end(new Item(in.text(), in.text(), in.text(), in.flag()))),
            in.integer()));
  }
}
