// Package dnsserver answers DNS queries for A records on a loopback address.
package dnsserver

import (
	"context"
	"net"
	"net/netip"

	"golang.org/x/net/dns/dnsmessage"
)

const maxQueryBytes = 1500

// Server is an authoritative DNS server on UDP.
type Server struct {
	conn net.PacketConn
	done chan struct{}
}

// Start serves the IPv4 addresses that lookUp returns for each name, which ends with a dot. A name without
// addresses does not exist.
func Start(lookUp func(name string) []netip.Addr) (*Server, error) {
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	server := &Server{conn: conn, done: make(chan struct{})}
	go server.serveQueries(lookUp)
	return server, nil
}

// GetAddress returns the HOST:PORT of the server.
func (s *Server) GetAddress() string { return s.conn.LocalAddr().String() }

// Close returns once the server has stopped.
func (s *Server) Close() {
	_ = s.conn.Close() // A UDP socket holds no data.
	<-s.done
}

func (s *Server) serveQueries(lookUp func(name string) []netip.Addr) {
	defer close(s.done)
	buffer := make([]byte, maxQueryBytes)
	for {
		size, client, err := s.conn.ReadFrom(buffer)
		if err != nil {
			return
		}
		var query dnsmessage.Message
		if query.Unpack(buffer[:size]) != nil || len(query.Questions) != 1 {
			continue
		}
		if packed, err := buildAnswer(&query, lookUp(query.Questions[0].Name.String())).Pack(); err == nil {
			_, _ = s.conn.WriteTo(packed, client) // The client repeats a query that has no answer.
		}
	}
}

func buildAnswer(query *dnsmessage.Message, addresses []netip.Addr) *dnsmessage.Message {
	question := query.Questions[0]
	answer := &dnsmessage.Message{Header: dnsmessage.Header{ID: query.ID, Response: true, Authoritative: true}, Questions: query.Questions}
	if len(addresses) == 0 {
		answer.RCode = dnsmessage.RCodeNameError
	}
	if question.Type != dnsmessage.TypeA {
		return answer
	}
	for _, address := range addresses {
		answer.Answers = append(answer.Answers, dnsmessage.Resource{
			Header: dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET, TTL: 1},
			Body:   &dnsmessage.AResource{A: address.As4()},
		})
	}
	return answer
}

// NewResolver returns a resolver that asks only the server at address.
func NewResolver(address string) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "udp", address)
	}}
}
