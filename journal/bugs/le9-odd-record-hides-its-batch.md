# LE9: One odd record hides the rest of its batch

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Five commands behind a record with 10,001 headers never came.

**Cause.** Too many headers counted as a damaged batch.

**Fix.** The reader passes over that record alone.

**Cost.** None.

**What is left.** The odd record is not sent, and counts in `keelson_mqtt_skipped_offsets_total`.

**Test.** `MqttDeliveryTest.aRecordWithTooManyHeadersHidesNoOtherOfItsBatch`.
