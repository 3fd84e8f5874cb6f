// QuickFIX for C++ as a clearing firm, for StockEnginesTest. It prints each report's number and ExecID,
// the Text of each Logout and acknowledgement, and "logon" at each Logon.
//   clearing_firm SETTINGS FIRST_EXPECTED_NUMBER
// It obeys the lines "password WORD", "stall MILLISECONDS", "refuse next", "expect NUMBER" and "fetch FIRST LAST",
// and ends with its input.
#include <quickfix/Application.h>
#include <quickfix/MessageStore.h>
#include <quickfix/Session.h>
#include <quickfix/SessionSettings.h>
#include <quickfix/SocketInitiator.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <iostream>
#include <mutex>
#include <set>
#include <thread>

struct ClearingFirm : FIX::NullApplication {
  std::mutex passwordLock;
  std::string password;
  std::atomic<int> stallMillis{0};
  std::atomic<bool> refusing{false};
  std::set<std::string> taken;

  void onLogon(const FIX::SessionID&) override { std::cout << "logon" << std::endl; }

  void toAdmin(FIX::Message& message, const FIX::SessionID&) override {
    if (message.getHeader().getField(FIX::FIELD::MsgType) == FIX::MsgType_Logon) {
      std::lock_guard<std::mutex> guard(passwordLock);
      message.setField(FIX::FIELD::Username, "2");
      message.setField(FIX::FIELD::Password, password);
    }
  }

  void fromAdmin(const FIX::Message& message, const FIX::SessionID&)
      throw(FIX::FieldNotFound, FIX::IncorrectDataFormat, FIX::IncorrectTagValue, FIX::RejectLogon) override {
    if (message.getHeader().getField(FIX::FIELD::MsgType) == FIX::MsgType_Logout) {
      std::cout << "text " << message.getField(FIX::FIELD::Text) << std::endl;
    }
  }

  void fromApp(const FIX::Message& report, const FIX::SessionID&)
      throw(FIX::FieldNotFound, FIX::IncorrectDataFormat, FIX::IncorrectTagValue, FIX::UnsupportedMessageType) override {
    if (report.getHeader().getField(FIX::FIELD::MsgType) == FIX::MsgType_TradeCaptureReportRequestAck) {
      std::cout << "text " << report.getField(FIX::FIELD::Text) << std::endl;
      return;
    }
    bool isChange = report.getHeader().getField(FIX::FIELD::MsgType) == FIX::MsgType_CollateralReport;
    std::string id = report.getField(isChange ? FIX::FIELD::CollRptID : FIX::FIELD::ExecID);
    if (report.getHeader().isSetField(FIX::FIELD::PossResend) && taken.count(id)) {
      return;  // As every firm must. A second copy without that flag is printed, and fails its test.
    }
    if (isChange) {
      taken.insert(id);
      std::cout << "change " << report.getField(FIX::FIELD::Text) << " " << report.getField(FIX::FIELD::Quantity) << " "
                << report.getField(FIX::FIELD::Symbol) << std::endl;
      std::cout << "report " << report.getField(FIX::FIELD::SecondaryOrderID) << std::endl;
      return;
    }
    if (refusing.exchange(false)) {
      std::cout << "refused" << std::endl;
      throw FIX::UnsupportedMessageType();
    }
    taken.insert(id);
    std::cout << "report " << report.getField(FIX::FIELD::SecondaryOrderID) << std::endl;
    std::cout << "execId " << report.getField(FIX::FIELD::ExecID) << std::endl;
    std::this_thread::sleep_for(std::chrono::milliseconds(stallMillis.exchange(0)));
  }
};

int main(int, char** arguments) {
  FIX::SessionSettings settings(arguments[1]);
  FIX::MemoryStoreFactory stores;
  ClearingFirm firm;
  FIX::SocketInitiator initiator(firm, stores, settings);
  FIX::Session* session = FIX::Session::lookupSession(*settings.getSessions().begin());
  session->setNextTargetMsgSeqNum(std::atoi(arguments[2]));
  for (std::string command, value; std::cin >> command >> value;) {
    if (command == "stall") {
      firm.stallMillis = std::stoi(value);
      continue;
    }
    if (command == "expect") {
      session->setNextTargetMsgSeqNum(std::stoi(value));
      continue;
    }
    if (command == "fetch") {
      FIX::Message request;
      request.getHeader().setField(FIX::FIELD::MsgType, FIX::MsgType_TradeCaptureReportRequest);
      request.setField(FIX::FIELD::TradeRequestID, "missing");
      request.setField(FIX::FIELD::TradeRequestType, "0");
      request.setField(FIX::FIELD::TradeReportID, value);
      std::cin >> value;
      request.setField(FIX::FIELD::SecondaryTradeReportID, value);
      session->send(request);
      continue;
    }
    if (command == "refuse") {
      firm.refusing = true;
      std::cout << "refusing" << std::endl;
      continue;
    }
    std::lock_guard<std::mutex> guard(firm.passwordLock);
    bool first = firm.password.empty();
    firm.password = value;
    if (first) {
      initiator.start();
    }
  }
  std::_Exit(0);
}
