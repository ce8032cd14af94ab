package io.flipstore.server.lookup.socket;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.flipstore.protocol.datagram.Datagrams;
import io.flipstore.server.lookup.socket.PacketStatistics.DropReason;
import io.flipstore.server.lookup.system.Libc;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A socket on epoll that receives and sends a batch of packets per system call, and allocates
 * nothing. Netty's datagram channel reports neither a packet's arrival time nor its truncation, and
 * cannot choose the source address of a reply. Constants are those of the Linux headers.
 */
final class LinuxPacketSocket implements PacketSocket, EpollIoHandle {
  private static final Logger LOGGER = LoggerFactory.getLogger(LinuxPacketSocket.class);

  private static final int SOL_SOCKET = 1;
  private static final int SO_TIMESTAMPNS = 35;
  private static final int SO_RXQ_OVFL = 40;
  private static final int SO_ATTACH_REUSEPORT_CBPF = 51;
  private static final int IPPROTO_IP = 0;
  private static final int IP_PKTINFO = 8;
  private static final int IPPROTO_IPV6 = 41;
  private static final int IPV6_RECVPKTINFO = 49;

  // struct cmsghdr
  private static final int CONTROL_LEVEL_FIELD = 8;
  private static final int CONTROL_TYPE_FIELD = 12;
  private static final int CONTROL_DATA_FIELD = 16;

  /** The control message with a {@code struct in6_pktinfo}. */
  private static final int MAX_PACKET_INFO_BYTES = 40;

  private static final int IPV4_ADDRESS_FIELD = 4;
  private static final int IPV6_ADDRESS_FIELD = 8;
  private static final int IPV6_ADDRESS_BYTES = 16;

  /** More would balance a few busy clients better, and cache each ticket's keys more often. */
  private static final int SOCKETS_PER_TICKET = 4;

  /** Bounds the error of a timestamp from before a step of the wall clock. */
  private static final long MAX_WAIT_NANOS = 10_000_000_000L;

  private final Socket socket;
  private final PacketStatistics statistics;
  private final MessageBatch incoming;
  private final MessageBatch outgoing;
  private final byte[] packet;
  private final LinuxPeer sender = new LinuxPeer();
  private final MemorySegment callState = Libc.allocateCallState(Arena.ofAuto());
  private final MemorySegment timespec = Arena.ofAuto().allocate(JAVA_LONG, 2);
  private @Nullable Receiver receiver;
  private @Nullable IoRegistration registration;
  private int outgoingCount;
  private int overflowCount;

  /** Binds socket {@code index} of the {@code socketCount} that share {@code address}. */
  LinuxPacketSocket(
      InetSocketAddress address, int index, int socketCount, PacketStatistics statistics)
      throws IOException {
    this.statistics = statistics;
    incoming = new MessageBatch(Datagrams.MAX_BYTES);
    outgoing = new MessageBatch(Datagrams.MAX_BYTES);
    packet = new byte[Datagrams.MAX_BYTES];
    socket = Socket.newSocketDgram();
    try {
      socket.setReceiveBufferSize(PacketSockets.BUFFER_BYTES);
      socket.setSendBufferSize(PacketSockets.BUFFER_BYTES);
      socket.setIntOpt(SOL_SOCKET, SO_TIMESTAMPNS, 1);
      socket.setIntOpt(SOL_SOCKET, SO_RXQ_OVFL, 1);
      if (address.getAddress().isAnyLocalAddress()) {
        boolean isIpv6 = Socket.isIPv6Preferred();
        socket.setIntOpt(
            isIpv6 ? IPPROTO_IPV6 : IPPROTO_IP, isIpv6 ? IPV6_RECVPKTINFO : IP_PKTINFO, 1);
      }
      socket.setReusePort(socketCount > 1);
      socket.bind(address);
      if (index == 0 && socketCount > 1) {
        attachSteeringProgram(socketCount);
      }
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  @Override
  public void startReceiving(IoEventLoop loop, Receiver packetReceiver) {
    receiver = packetReceiver;
    IoRegistration registered = loop.register(this).syncUninterruptibly().getNow();
    loop.submit(
            () -> {
              registration = registered;
              registered.submit(EpollIoOps.EPOLLIN);
            })
        .syncUninterruptibly();
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  /** Receives one batch. Epoll reports the socket again if more packets wait. */
  @Override
  public void handle(IoRegistration unusedRegistration, IoEvent event) {
    int count =
        Libc.receiveMessages(
            callState, socket.intValue(), incoming.getHeaderAddress(0), MAX_BATCH_COUNT);
    if (count <= 0 || receiver == null) {
      return;
    }
    statistics.receivedPackets.add(count);
    long wallNanos = Libc.readClockNanos(Libc.CLOCK_REALTIME, timespec);
    for (int index = 0; index < count; index++) {
      long waitNanos = Math.clamp(wallNanos - readControlMessages(index), 0, MAX_WAIT_NANOS);
      sender.readName(index);
      incoming.setLengths(
          index, MessageBatch.MAX_NAME_BYTES, MessageBatch.MAX_CONTROL_BYTES, packet.length);
      if (incoming.isTruncated(index)) {
        statistics.recordDrops(DropReason.OVERSIZED, 1);
      } else {
        int length = incoming.getReceivedLength(index);
        MemorySegment.copy(
            incoming.memory, JAVA_BYTE, incoming.getPayloadOffset(index), packet, 0, length);
        receiver.handlePacket(packet, length, sender, waitNanos);
      }
    }
    receiver.finishBatch();
  }

  @Override
  public void flushPackets() {
    for (int index = 0; index < outgoingCount && socket.isOpen(); ) {
      int result =
          Libc.sendMessages(
              callState,
              socket.intValue(),
              outgoing.getHeaderAddress(index),
              outgoingCount - index);
      if (result > 0) {
        statistics.sentPackets.add(result);
        index += result;
      } else {
        // The error is that of the first packet. Its client repeats the lookups.
        statistics.recordDrops(DropReason.SEND_FAILED, 1);
        index++;
      }
    }
    outgoingCount = 0;
  }

  @Override
  public void close() {
    if (registration != null) {
      registration.cancel();
    }
    try {
      socket.close();
    } catch (IOException e) {
      LOGGER.warn("Cannot close a UDP socket", e);
    }
  }

  /**
   * Makes the kernel choose a packet's socket by its ticket and its tag, and not by its source
   * port. So one client thread's requests spread over {@link #SOCKETS_PER_TICKET} loops, a replay
   * reaches the replay window that saw the original, and a socket that another process adds to the
   * port gets no packet. A packet that is too short for a load goes to the first socket.
   */
  private void attachSteeringProgram(int socketCount) throws IOException {
    int[][] instructions = {
      {0x80, 0}, // A = length
      {0x14, Integer.BYTES}, // A -= 4
      {0x07, 0}, // X = A
      {0x40, 0}, // A = the word at X
      {0x94, SOCKETS_PER_TICKET}, // A %= SOCKETS_PER_TICKET
      {0x07, 0}, // X = A
      {0x20, Datagrams.TICKET_OFFSET + Integer.BYTES}, // A = the first word of the ticket's nonce
      {0x0C, 0}, // A += X
      {0x94, socketCount}, // A %= socketCount
      {0x16, 0} // return A
    };
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment filters = arena.allocate(JAVA_LONG, instructions.length);
      for (int index = 0; index < instructions.length; index++) {
        filters.setAtIndex(JAVA_INT, 2L * index, instructions[index][0]);
        filters.setAtIndex(JAVA_INT, 2L * index + 1, instructions[index][1]);
      }
      ByteBuffer program = ByteBuffer.allocate(2 * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
      program.putLong(instructions.length).putLong(filters.address());
      socket.setRawOpt(SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, program.flip());
    }
  }

  /** Returns the wall time at which message {@code index} arrived, or the maximum if unknown. */
  private long readControlMessages(int index) {
    MemorySegment memory = incoming.memory;
    long arrivalNanos = Long.MAX_VALUE;
    long offset = incoming.getControlOffset(index);
    for (long endOffset = offset + incoming.getControlLength(index); offset < endOffset; ) {
      int alignedLength = ((int) memory.get(JAVA_LONG, offset) + Long.BYTES - 1) & -Long.BYTES;
      int level = memory.get(JAVA_INT, offset + CONTROL_LEVEL_FIELD);
      int type = memory.get(JAVA_INT, offset + CONTROL_TYPE_FIELD);
      long dataOffset = offset + CONTROL_DATA_FIELD;
      if (level != SOL_SOCKET) {
        // The same message selects a reply's source. Without an interface, routing is as usual.
        memory.set(JAVA_INT, dataOffset + (level == IPPROTO_IPV6 ? IPV6_ADDRESS_BYTES : 0), 0);
        MemorySegment.copy(memory, JAVA_BYTE, offset, sender.packetInfo, 0, alignedLength);
        sender.packetInfoLength = alignedLength;
      } else if (type == SO_TIMESTAMPNS) {
        arrivalNanos = Libc.getTimespecNanos(memory, dataOffset);
      } else if (type == SO_RXQ_OVFL) {
        int totalCount = memory.get(JAVA_INT, dataOffset);
        if (totalCount - overflowCount > 0) {
          statistics.recordDrops(DropReason.RECEIVE_BUFFER, totalCount - overflowCount);
          overflowCount = totalCount;
        }
      }
      offset += alignedLength;
    }
    return arrivalNanos;
  }

  private final class LinuxPeer implements Peer {
    final byte[] name = new byte[MessageBatch.MAX_NAME_BYTES];
    final byte[] packetInfo = new byte[MAX_PACKET_INFO_BYTES];
    int nameLength;
    int packetInfoLength;

    void readName(int index) {
      nameLength = incoming.getNameLength(index);
      MemorySegment.copy(
          incoming.memory, JAVA_BYTE, incoming.getNameOffset(index), name, 0, nameLength);
    }

    @Override
    public InetAddress getAddress() {
      return PacketSockets.createAddress(
          nameLength == MessageBatch.MAX_NAME_BYTES
              ? Arrays.copyOfRange(
                  name, IPV6_ADDRESS_FIELD, IPV6_ADDRESS_FIELD + IPV6_ADDRESS_BYTES)
              : Arrays.copyOfRange(name, IPV4_ADDRESS_FIELD, IPV4_ADDRESS_FIELD + Integer.BYTES));
    }

    @Override
    public boolean isSamePeer(Peer other) {
      return other instanceof LinuxPeer peer
          && Arrays.equals(name, peer.name)
          && Arrays.equals(packetInfo, peer.packetInfo);
    }

    @Override
    public Peer copyPeer() {
      LinuxPeer copy = new LinuxPeer();
      System.arraycopy(name, 0, copy.name, 0, name.length);
      System.arraycopy(packetInfo, 0, copy.packetInfo, 0, packetInfo.length);
      copy.nameLength = nameLength;
      copy.packetInfoLength = packetInfoLength;
      return copy;
    }

    @Override
    public void sendPacket(byte[] payload, int length) {
      int index = outgoingCount++;
      MemorySegment memory = outgoing.memory;
      MemorySegment.copy(name, 0, memory, JAVA_BYTE, outgoing.getNameOffset(index), nameLength);
      MemorySegment.copy(
          packetInfo, 0, memory, JAVA_BYTE, outgoing.getControlOffset(index), packetInfoLength);
      MemorySegment.copy(payload, 0, memory, JAVA_BYTE, outgoing.getPayloadOffset(index), length);
      outgoing.setLengths(index, nameLength, packetInfoLength, length);
      if (outgoingCount == MAX_BATCH_COUNT) {
        flushPackets();
      }
    }
  }
}
