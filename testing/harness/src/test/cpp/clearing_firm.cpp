// QuickFIX for C++ as a clearing firm, for StockEnginesTest. It prints each ExecID, and "logon" at each Logon.
//   clearing_firm SETTINGS FIRST_EXPECTED_NUMBER
// It obeys the lines "password WORD", "stall MILLISECONDS" and "refuse next", and ends with its input.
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
#include <thread>

struct ClearingFirm : FIX::NullApplication {
  std::mutex passwordLock;
  std::string password;
  std::atomic<int> stallMillis{0};
  std::atomic<bool> refusing{false};

  void onLogon(const FIX::SessionID&) override { std::cout << "logon" << std::endl; }

  void toAdmin(FIX::Message& message, const FIX::SessionID&) override {
    if (message.getHeader().getField(FIX::FIELD::MsgType) == FIX::MsgType_Logon) {
      std::lock_guard<std::mutex> guard(passwordLock);
      message.setField(FIX::FIELD::Username, "2");
      message.setField(FIX::FIELD::Password, password);
    }
  }

  void fromApp(const FIX::Message& report, const FIX::SessionID&)
      throw(FIX::FieldNotFound, FIX::IncorrectDataFormat, FIX::IncorrectTagValue, FIX::UnsupportedMessageType) override {
    if (refusing.exchange(false)) {
      std::cout << "refused" << std::endl;
      throw FIX::UnsupportedMessageType();
    }
    std::cout << report.getField(FIX::FIELD::ExecID) << std::endl;
    std::this_thread::sleep_for(std::chrono::milliseconds(stallMillis.exchange(0)));
  }
};

int main(int, char** arguments) {
  FIX::SessionSettings settings(arguments[1]);
  FIX::MemoryStoreFactory stores;
  ClearingFirm firm;
  FIX::SocketInitiator initiator(firm, stores, settings);
  FIX::Session::lookupSession(*settings.getSessions().begin())->setNextTargetMsgSeqNum(std::atoi(arguments[2]));
  for (std::string command, value; std::cin >> command >> value;) {
    if (command == "stall") {
      firm.stallMillis = std::stoi(value);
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
