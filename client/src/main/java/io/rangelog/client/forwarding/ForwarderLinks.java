package io.rangelog.client.forwarding;

import io.rangelog.client.common.LoopContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** At most one link per forwarder. A link without channels closes itself unless it is a standby. */
final class ForwarderLinks {
  private final LoopContext context;
  private final Runnable dispatchTask;
  private final Map<String, ForwarderLink> linksByAddress = new LinkedHashMap<>();

  ForwarderLinks(LoopContext context, Runnable dispatchTask) {
    this.dispatchTask = dispatchTask;
    this.context = context;
  }

  ForwarderLink getOrConnect(String address) {
    ForwarderLink link = linksByAddress.get(address);
    if (link == null || link.isClosed()) {
      link = new ForwarderLink(context, address, dispatchTask);
      linksByAddress.put(address, link);
    }
    return link;
  }

  void onTick() {
    linksByAddress.values().removeIf(ForwarderLink::isClosed);
    List.copyOf(linksByAddress.values()).forEach(ForwarderLink::onTick);
  }

  void close() {
    List.copyOf(linksByAddress.values()).forEach(ForwarderLink::close);
  }
}
