package io.rangelog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProduceRequestTest {
  private static final ProducerSummary SUMMARY =
      new ProducerSummary(new ProducerId(1, 2), 3, new SpanSet());
  private static final List<SectionHeader> SECTIONS =
      List.of(
          new SectionHeader(SUMMARY, 1, /* established= */ true, 7, 8),
          new SectionHeader(SUMMARY, 0),
          new SectionHeader(SUMMARY, 20, /* established= */ false, 0, 9),
          new SectionHeader(SUMMARY, 1));

  @ParameterizedTest
  @ValueSource(ints = {WireVersion.V0_4, WireVersion.V0_5})
  void readsEachFieldForItsOwnSectionOnly(int wireVersion) {
    // The attempt 128 starts with the first byte of the format mark.
    long backlogBytes = wireVersion == WireVersion.V0_5 ? 6000 : 0;
    ProduceHeader header = new ProduceHeader(1, 128, 3, 4_000_000, 500, backlogBytes);
    ProduceRequest request = new ProduceRequest(encodeRequest(header, SECTIONS, wireVersion));

    List<SectionHeader> sections = new ArrayList<>();
    while (request.hasNextSection()) {
      ProducerSummary summary = request.readSection();
      int recordCount = 0;
      while (request.readRecord()) {
        recordCount++;
      }
      sections.add(
          new SectionHeader(
              summary,
              recordCount,
              request.isEstablished(),
              request.getFirstUseSeconds(),
              request.getPrecedingLossId()));
    }

    assertThat(request.getHeader()).isEqualTo(header);
    assertThat(sections).isEqualTo(SECTIONS);
  }

  @ParameterizedTest
  @ValueSource(ints = {WireVersion.V0_4, WireVersion.V0_5})
  void replacesOnlyTheAttempt(int wireVersion) {
    byte[] payload = encodeRequest(new ProduceHeader(1, 300, 3, 0, 0, 0), SECTIONS, wireVersion);

    assertThat(ProduceRequest.replaceAttempt(payload, 0))
        .isEqualTo(encodeRequest(new ProduceHeader(1, 0, 3, 0, 0, 0), SECTIONS, wireVersion));
  }

  @Test
  void version5HasTheMarkerSectionsOfRelease04() {
    WireWriter expected = new WireWriter().writeLong(1).writeVarint(2);
    for (int[] marker : new int[][] {{0, 3}, {3, 500}, {4, 4_000_000}, {5, 8}, {2, 7}, {1, 0}}) {
      new ProducerSummary(new ProducerId(0, marker[0]), marker[1], new SpanSet()).write(expected);
      expected.writeVarint(0);
    }
    SUMMARY.write(expected);
    writeRecords(expected.writeVarint(1), 1);

    ProduceHeader header = new ProduceHeader(1, 2, 3, 4_000_000, 500, 6000);
    assertThat(encodeRequest(header, SECTIONS.subList(0, 1), WireVersion.V0_4))
        .isEqualTo(expected.toByteArray());
  }

  @Test
  void refusesUnknownFlags() {
    byte[] payload = HexFormat.of().parseHex("0000000000000001" + "8000" + "00" + "10");

    assertThatThrownBy(() -> new ProduceRequest(payload))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("flags 16");
  }

  private static byte[] encodeRequest(
      ProduceHeader header, List<SectionHeader> sections, int wireVersion) {
    WireWriter writer = new WireWriter();
    header.write(writer, wireVersion);
    for (SectionHeader section : sections) {
      section.write(writer, wireVersion);
      writeRecords(writer, section.recordCount());
    }
    return writer.toByteArray();
  }

  private static void writeRecords(WireWriter writer, int recordCount) {
    for (int sequence = 0; sequence < recordCount; sequence++) {
      RecordView.write(writer.writeVarint(sequence), new byte[1], new byte[2], new byte[0]);
    }
  }
}
