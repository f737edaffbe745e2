package replication

import (
	"context"

	"bilberry.dev/bilberry/internal/log/logfile"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
)

const (
	replyQueueLength = 64
	// resendTicks separates the attempts of callNodes.
	resendTicks = 3
)

// registerRequest returns a new Message.Request and its replies. The caller deletes it from replyHandlers.
func (s *Service) registerRequest() (uint64, <-chan protocol.Message) {
	request, replies := generateNonce(), make(chan protocol.Message, replyQueueLength)
	s.replyHandlers.Store(request, func(reply protocol.Message) {
		select {
		case replies <- reply:
		default:
		}
	})
	return request, replies
}

// callNodes sends request to nodes and returns, by node, the replies that arrive within timeoutTicks.
func (s *Service) callNodes(
	ctx context.Context, nodes []string, request protocol.Message, timeoutTicks int,
) (map[string]protocol.Message, error) {
	nonce, replies := s.registerRequest()
	defer s.replyHandlers.Delete(nonce)
	request.From, request.Request = s.options.NodeID, nonce
	received := map[string]protocol.Message{}
	sendRequests := func() {
		for _, request.To = range nodes {
			if _, replied := received[request.To]; !replied {
				s.transport.sendMessages(request)
			}
		}
	}
	sendRequests()
	ticker := s.newTicker()
	defer ticker.Stop()
	for tickCount := 0; tickCount < timeoutTicks && len(received) < len(nodes); {
		select {
		case reply := <-replies:
			received[reply.From] = reply
		case <-ticker.C:
			if tickCount++; tickCount%resendTicks == 0 {
				sendRequests()
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return received, nil
}

// readRemoteFrames returns the valid frames that node's copy of log supplies at offset, and whether node replied.
// They have about byteCount bytes.
func (s *Service) readRemoteFrames(ctx context.Context, node string, log protocol.LogID, offset uint64, byteCount int) ([]byte, bool) {
	reply, replied := s.requestFrames(ctx, node, log, offset, byteCount)
	return reply.Frames[:logfile.MeasureValidFrames(reply.Frames, offset)], replied
}

// requestFrames returns the KindFrames of node's copy of log at offset, and whether node replied.
func (s *Service) requestFrames(ctx context.Context, node string, log protocol.LogID, offset uint64, byteCount int) (protocol.Message, bool) {
	request := protocol.Message{Kind: protocol.KindRead, Log: log, Offset: offset, Synced: uint64(byteCount)}
	replies, _ := s.callNodes(ctx, []string{node}, request, 2*protocol.SuspectTicks) // It fails only when ctx ends.
	reply, replied := replies[node]
	return reply, replied
}
