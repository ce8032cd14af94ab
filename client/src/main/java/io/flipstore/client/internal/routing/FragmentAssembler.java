package io.flipstore.client.internal.routing;

import io.flipstore.protocol.wire.RoutingPush;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Joins the fragments that a server sent before one push. */
final class FragmentAssembler {
  private FragmentAssembler() {}

  /** Returns the complete updates. A repeated SUBSCRIBE interrupts an update, which is skipped. */
  static List<byte[]> joinFragments(List<RoutingPush.Fragment> fragments) {
    List<byte[]> updates = new ArrayList<>();
    int firstIndex = 0;
    long length = -1;
    for (int index = 0; index < fragments.size(); index++) {
      RoutingPush.Fragment fragment = fragments.get(index);
      if (fragment.offset() == 0) {
        firstIndex = index;
        length = 0;
      }
      length = fragment.offset() == length ? length + fragment.bytes().length : -1;
      if (length == fragment.updateLength()) {
        ByteBuffer update = ByteBuffer.allocate(fragment.updateLength());
        fragments.subList(firstIndex, index + 1).forEach(part -> update.put(part.bytes()));
        updates.add(update.array());
      }
    }
    return updates;
  }
}
