package dev.tidewater.kafka;

import dev.tidewater.core.log.Cost;
import java.util.List;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;

/// A kind of request, its answer, and the versions whose meaning this client is written for.
record Api<R>(ApiKeys key, Class<R> answer, int oldest, int newest) {
    static final Api<ApiVersionsResponseData> VERSIONS =
            new Api<>(ApiKeys.API_VERSIONS, ApiVersionsResponseData.class, 2, 2);
    /// From version 3, the answer also lists the features that the broker's code supports.
    static final Api<ApiVersionsResponseData> FEATURES =
            new Api<>(ApiKeys.API_VERSIONS, ApiVersionsResponseData.class, 3, 3);

    static final Api<MetadataResponseData> METADATA = new Api<>(ApiKeys.METADATA, MetadataResponseData.class, 10, 12);

    /// From version 13, both name topics by id, so the broker itself refuses a topic that was made again.
    static final Api<FetchResponseData> FETCH = new Api<>(ApiKeys.FETCH, FetchResponseData.class, 13, 13);

    static final Api<ProduceResponseData> PRODUCE = new Api<>(ApiKeys.PRODUCE, ProduceResponseData.class, 7, 13);
    static final Api<ListOffsetsResponseData> OFFSETS =
            new Api<>(ApiKeys.LIST_OFFSETS, ListOffsetsResponseData.class, 4, 7);
    /// Version 8 came with tiered storage, and can say where the part of a log starts that is on the broker's own disk.
    static final Api<ListOffsetsResponseData> LOCAL_OFFSETS =
            new Api<>(ApiKeys.LIST_OFFSETS, ListOffsetsResponseData.class, 8, 8);

    /// Unlike ListOffsets, it tells a client of a leader's records that are not replicated yet.
    static final Api<OffsetForLeaderEpochResponseData> EPOCH_ENDS =
            new Api<>(ApiKeys.OFFSET_FOR_LEADER_EPOCH, OffsetForLeaderEpochResponseData.class, 3, 4);

    static final Api<InitProducerIdResponseData> PRODUCER_ID =
            new Api<>(ApiKeys.INIT_PRODUCER_ID, InitProducerIdResponseData.class, 1, 5);
    static final Api<WriteTxnMarkersResponseData> MARKERS =
            new Api<>(ApiKeys.WRITE_TXN_MARKERS, WriteTxnMarkersResponseData.class, 1, 1);
    static final Api<FindCoordinatorResponseData> COORDINATOR =
            new Api<>(ApiKeys.FIND_COORDINATOR, FindCoordinatorResponseData.class, 2, 3);
    static final Api<ListTransactionsResponseData> TRANSACTIONS =
            new Api<>(ApiKeys.LIST_TRANSACTIONS, ListTransactionsResponseData.class, 0, 0);

    static final Api<DescribeConfigsResponseData> SETTINGS =
            new Api<>(ApiKeys.DESCRIBE_CONFIGS, DescribeConfigsResponseData.class, 1, 4);

    /// Later versions of the first are for brokers only, and of the second raise the epoch once more.
    static final Api<AddPartitionsToTxnResponseData> ADD_PARTITIONS =
            new Api<>(ApiKeys.ADD_PARTITIONS_TO_TXN, AddPartitionsToTxnResponseData.class, 1, 3);

    static final Api<EndTxnResponseData> END_TRANSACTION = new Api<>(ApiKeys.END_TXN, EndTxnResponseData.class, 1, 3);

    static final Api<ListPartitionReassignmentsResponseData> REASSIGNMENTS =
            new Api<>(ApiKeys.LIST_PARTITION_REASSIGNMENTS, ListPartitionReassignmentsResponseData.class, 0, 0);
    static final Api<AlterPartitionReassignmentsResponseData> REASSIGN =
            new Api<>(ApiKeys.ALTER_PARTITION_REASSIGNMENTS, AlterPartitionReassignmentsResponseData.class, 0, 0);
    static final Api<ElectLeadersResponseData> ELECT =
            new Api<>(ApiKeys.ELECT_LEADERS, ElectLeadersResponseData.class, 2, 2);

    /// The newest version that a broker has too, or -1.
    int versionAmong(ApiVersionsResponseData offered) {
        ApiVersionsResponseData.ApiVersion range = offered.apiKeys().find(key.id);
        return range == null || range.maxVersion() < oldest || range.minVersion() > newest
                ? -1
                : Math.min(newest, range.maxVersion());
    }

    /// The answer that stands for that of a broker which has none of these versions.
    ApiMessage unsupported(ApiMessage request) {
        short version = (short) newest;
        return AbstractRequest.parseRequest(key, version, MessageUtil.toByteBufferAccessor(request, version))
                .request
                .getErrorResponse(new UnsupportedVersionException("the broker does not offer " + this))
                .data();
    }

    @Override
    public String toString() {
        return key.name + (oldest == newest ? " version " + newest : " versions " + oldest + " to " + newest);
    }

    Cost cost() {
        return switch (key) {
            case PRODUCE -> Cost.APPEND;
            case FETCH -> Cost.FETCH;
            default -> Cost.OTHER_REQUEST;
        };
    }

    /// Whether the same request may yet succeed, perhaps at another broker.
    static boolean isTransient(Errors error) {
        return error.exception() instanceof RetriableException || error == Errors.BROKER_NOT_AVAILABLE;
    }

    /// Tidewater's own brokers give a gap in the sequence and an unknown producer another code, for other clients'
    /// sake, and name the true one in the message.
    static Errors errorOf(PartitionProduceResponse answer) {
        String message = answer.errorMessage();
        if (message != null) {
            for (Errors named : List.of(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, Errors.UNKNOWN_PRODUCER_ID)) {
                if (message.startsWith(named.name())) {
                    return named;
                }
            }
        }
        return Errors.forCode(answer.errorCode());
    }

    static String describe(Errors error) {
        return error.name() + " (" + error.message() + ")";
    }
}
