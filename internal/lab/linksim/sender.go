package linksim

import "time"

// progressInterval limits a chunk to this much time at the path's rate, so that a receiver with
// an idle timeout sees progress during a slow transfer.
const progressInterval = 500 * time.Millisecond

// chunk is delivered as a whole when its last byte arrives.
type chunk struct {
	data      []byte // Nil for the end of the stream.
	charge    int64
	arriveAt  time.Duration
	isBatched bool // See Options.BatchInterval.
	isPayload bool
}

// sender is the sending half of a connection. Emulator.mu guards it.
type sender struct {
	conn    *conn
	traffic *ByteCounts
	scanner bodyScanner
	// isContinuing is true if the receiver is a client, and a whole body precedes the newest span.
	isContinuing bool
	// If isEncrypted is set, scanner runs above the TLS layer, and unsentPlaintext is the part of
	// its newest span whose ciphertext has not been written yet.
	isEncrypted     bool
	unsentPlaintext span

	// chunks[:arrivedCount] await the socket write, chunks[arrivedCount:sentCount] are in flight,
	// and the others are unsent.
	chunks         []chunk
	arrivedCount   int
	sentCount      int
	bufferedCharge int64 // The charge of all chunks.
	sentCharge     int64 // The transmitted part of chunks[sentCount], including the part in progress.
	progress       sendProgress

	windowBytes      int64
	roundBytes       int64 // Bytes sent in the current slow-start round.
	roundEndAt       time.Duration
	isSending        bool // In Emulator.link or Emulator.resumes.
	isNearFlow       bool // Counted in Emulator.nearFlowCount.
	isArriving       bool // In Emulator.arrivals.
	isFlushing       bool
	isEndQueued      bool
	isEndWritten     bool
	hasBlockedWriter bool
	err              error // The first socket write error.
}

// enqueueData queues the leading bytes of data that fit the send buffer, and returns their count.
func (s *sender) enqueueData(now time.Duration, data []byte) int {
	length := 0
	for length < len(data) && s.bufferedCharge < MaxWindowBytes {
		var next span
		if s.isEncrypted {
			next = s.chargeCiphertext(data[length:])
		} else {
			next = s.scanChunk(data[length:])
		}
		s.enqueueChunk(now, chunk{
			data: s.conn.emulator.buffers.cloneBytes(data[length : length+next.length]), charge: next.charge, isPayload: next.isPayload,
			isBatched: s.isContinuing || (s.conn.batchedSocket != nil && s.conn.batchedSocket.IsBatched()),
		})
		length += next.length
	}
	return length
}

// scanChunk consumes and counts the leading bytes of plaintext that arrive together.
func (s *sender) scanChunk(plaintext []byte) span {
	emulator, route := s.conn.emulator, s.conn.route
	maxCharge := min(max(int64(emulator.getPath(route).computeByteRate()*progressInterval.Seconds()), 1), MaxWindowBytes/4)
	s.isContinuing = s.scanner.hasCompleteBody && route.remote.Kind == KindClient
	mayCoalesce := emulator.options.CoalesceResponses && s.scanner.hasCompleteBody && route.local.Kind != KindClient
	first := s.scanner.scanSpan(plaintext, maxCharge)
	s.traffic.addSpan(first)
	if !mayCoalesce || first.isPayload || first.length == len(plaintext) {
		return first
	}
	scanner := s.scanner
	body := scanner.scanSpan(plaintext[first.length:], maxCharge)
	if !body.isPayload || first.length+body.length < len(plaintext) || body.charge > maxCharge/2 {
		return first
	}
	s.scanner = scanner
	s.traffic.addSpan(body)
	return span{length: len(plaintext), charge: first.charge + body.charge, isPayload: true}
}

// enqueueEnd queues the end of the stream behind all data.
func (s *sender) enqueueEnd(now time.Duration) {
	if !s.isEndQueued {
		s.isEndQueued = true
		s.enqueueChunk(now, chunk{})
	}
}

func (s *sender) enqueueChunk(now time.Duration, chunk chunk) {
	s.chunks = append(s.chunks, chunk)
	s.bufferedCharge += chunk.charge
	s.progress.recordWrite(now, len(chunk.data))
	s.startSending(now)
}

func (s *sender) startSending(now time.Duration) {
	if !s.isSending {
		s.setSending(true)
		s.startTransmission(now)
	}
}

func (s *sender) setSending(isSending bool) {
	emulator := s.conn.emulator
	if s.isNearFlow {
		emulator.nearFlowCount--
	}
	s.isSending, s.isNearFlow = isSending, isSending && emulator.getPath(s.conn.route).RoundTrip < ClientRoundTrip
	if s.isNearFlow {
		emulator.nearFlowCount++
	}
}

// startTransmission transmits as much of the first unsent chunk as the congestion window allows.
func (s *sender) startTransmission(now time.Duration) {
	emulator := s.conn.emulator
	if s.sentCount == len(s.chunks) || s.holdIfPartitioned() {
		s.setSending(false)
		return
	}
	now = max(now, emulator.link.updatedAt)
	path := emulator.getPath(s.conn.route)
	byteCount := s.chunks[s.sentCount].charge - s.sentCharge
	if now >= s.roundEndAt {
		s.windowBytes = growWindow(s.windowBytes, s.roundBytes)
		s.roundBytes, s.roundEndAt = 0, now+path.RoundTrip
	}
	if byteCount > 0 && !path.isWindowOpen(s.windowBytes) {
		if s.roundBytes >= s.windowBytes {
			emulator.resumes.pushEntry(s.roundEndAt, s)
			return
		}
		byteCount = min(byteCount, s.windowBytes-s.roundBytes)
		s.roundBytes += byteCount
	}
	s.sentCharge += byteCount
	emulator.link.startTransmission(now, s, byteCount, path.computeByteRate())
}

func (s *sender) finishTransmission(now time.Duration) {
	if chunk := &s.chunks[s.sentCount]; s.sentCharge == chunk.charge {
		chunk.arriveAt = now + s.crossBackbone(now, chunk) + s.conn.emulator.getPath(s.conn.route).RoundTrip/2
		if interval := s.conn.emulator.options.BatchInterval; chunk.isBatched && interval > 0 {
			chunk.arriveAt = chunk.arriveAt.Truncate(interval) + interval
		}
		s.sentCount++
		s.sentCharge = 0
		s.scheduleArrival(now)
	}
	s.startTransmission(now)
}

func (s *sender) scheduleArrival(now time.Duration) {
	if !s.isArriving && s.arrivedCount < s.sentCount {
		s.isArriving = true
		s.conn.emulator.arrivals.pushEntry(max(now, s.chunks[s.arrivedCount].arriveAt), s)
	}
}

// collectArrivals marks the chunks that arrive by now, in order. It returns true if the caller
// must call flushArrivals.
func (s *sender) collectArrivals(now time.Duration) bool {
	s.isArriving = false
	if s.holdIfPartitioned() {
		return false
	}
	for s.arrivedCount < s.sentCount && s.chunks[s.arrivedCount].arriveAt <= now {
		s.arrivedCount++
	}
	s.scheduleArrival(now)
	wasFlushing := s.isFlushing
	s.isFlushing = true
	return !wasFlushing
}

func (s *sender) holdIfPartitioned() bool {
	emulator := s.conn.emulator
	isBlocked := emulator.partition.Load().blocksOutbound(s.conn.route)
	if isBlocked {
		emulator.held[s] = struct{}{}
	}
	return isBlocked
}

// resumeSending resumes after a partition in slow start, as TCP does after a retransmission timeout.
func (s *sender) resumeSending(now time.Duration) {
	s.windowBytes, s.roundBytes = ComputeInitialWindow(s.conn.emulator.options.InitialWindow), 0
	s.scheduleArrival(now)
	s.startSending(now)
}
